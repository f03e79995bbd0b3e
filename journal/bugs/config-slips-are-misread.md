# config-slips-are-misread: slips in `agent.toml` and the hosts file were taken for other values

**Fixed.** Found by a model that tried slips in operators' files.

| slip | was read as | now |
| --- | --- | --- |
| `vm-bridges = "br0, br1"` | a bridge `" br1"` | two bridges |
| `vm-bridges = "br0 br1"` | one bridge | refused |
| `link-mbit = ""`, `forwarding = ""` | 0, and false | refused |
| `link-mbit = 25.000` | 25 | refused, as it may mean 25,000 |
| the heading `node rack cell` | a host | refused |
| a host's line with an empty rack | its cell was its rack | refused, if another line has that cell and no full line has such a rack |

Two tabs may be an empty column or only alignment, so they alone are not refused. If no line has a rack, the controllers refuse each host for naming another cell than the file.

**Test.** `config_test.cc` and `files_test.cc`.
