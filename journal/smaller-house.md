# What could go, outside the core
*2027-01-05*

Shipped C++ had grown to 48,200 lines, against a target of 45,000. The leader, the transport and the QEMU driver were being
rebuilt anyway, so we read the other 25,000 lines for mechanisms to remove: the CLI, the controller, the store member, the agent,
the model guest, the network, the forecast and the host.

**Our wrong guess** was that two rounds of rewriting had left much dead code. A count of the uses of every name that a header
declares found no function without a caller. No protobuf field was unused, and clang-include-cleaner found a dozen includes.
`warm`, `read-only` and nested request bodies were all that 0.1 and the launcher had left. We did not measure coverage, so a dead
branch inside a live function may remain. The rest is features, and the target can't be met here without dropping some.

## What went
| | lines | why |
| --- | --- | --- |
| one parser for the operator's files, and one `Latest<T>` to share what was read | 122 | four loops split lines into words, and five classes each wrapped a value in a mutex |
| asking the cells for names before a page | 102 | [at 12 cells](control-plane-scale.md) it gained nothing: 25 ms against 30 for a job, 27 against 24 for migrations. The price is at 48 cells, where a job took 98 ms without it and 44 with it. Not measured again |
| the store member's own HTTPS server | 71 | it had its own listener, threads, handshake and HTTP. The API's server needed one option, for client certificates |
| three ways to capture a child's output, and two to read a certificate's expiry | 30 | |
| nested request bodies, and two names from 0.1 | 16 | only the launcher's `machine` was nested |
| unused includes | 11 | |
| **in all** | **352** | |

The model guest's test rig, 289 lines, moved to `testing/`. It never was in a shipped program, so that is no saving.

## A second reading
At 47,059 lines we read the CLI, the controller, the store member, the forecast, the network, the model guest and the QEMU driver
again, for 1,500 more. We found about 630. This time we looked for two designs that do one job, and not for dead code: another
count of names found none.

| | lines | why |
| --- | --- | --- |
| one way to declare a command's arguments, and one way for a command to fail | 311 | most flags only become keys of a request, yet they went through structs of options and three kinds of setter. Half of the CLI threw its errors, and half passed them up by hand. Of 75 command lines, the old and new programs differ only in help, two messages and defaults that are now left to the receiver |
| one handler for the API's commands, and one pager | 144 | eleven handlers differed only in the field that they filled in |
| the forecast's detour through the planner's layout | 94 | an inventory became a layout, and then reports with made-up names and labels. It now becomes reports at once. The forecast of the weekend was the same to the last digit |
| the guest's `Mapping`, and second copies of the page log's layout and of registering a userfaultfd | 70 | `SharedFile` and `PageLog` do it, and every such file has an exact size after all |
| the controllers' compaction of the store | 16 | etcd compacted too. Over two minutes it now kept 35 to 60 s of history, as the controllers had |

**Our wrong guess** was that some large feature had no user. Each one that we doubted (completion, the doctor, the dry run's
forecast, a fleet's own authority, the check before a rotation, the progress of a forecast) had been asked for by an operator.

## What stayed
All of this was only argued, and the lines are estimates.

| | lines | why it stays |
| --- | --- | --- |
| intel-ipsec-mb's cipher, with its self-test | 340 | OpenSSL 3.0's own is a third of the page path's time |
| the forecast's sketches and aimed faults | 130 | a sketch lets someone plan without a fleet, and aimed faults compare a forecast with the lab |
| one event loop in place of Asio's and the page path's | 150 | the page path polls and batches on bare epoll, and Beast needs Asio |
| one TLS driver for lanes and control channels | 30 | an idle lane holds no buffers either, but a channel would still need its own waiting, and a flood of 6,000 handshakes would have to be measured again |
| the watch on writes before a pure post-copy | 150 | on huge pages it is the only source of the working set, and stall is the leading number |
| proofs of a later term | 130 | without them, one stolen host key can end every term of its cell |
| reserving a new guest's name in the store | 80 | without it, a repeated request can make two guests in two cells |
| reading etcd's log to choose who restarts | 240 | etcd tells its log's length only after it has voted, and an old disk must not vote |
| a macro that passes a failure up | 140 | it hides the line that returns, and removes no mechanism |
| the API's stream of events, for polling | 100 | it is in the published API |
| protobuf's JSON parser for requests | 35 | it takes `"5"` for 5, null for anything, and one name for a list |
| shell completion | 80 | operators use it, and nothing else does its job |
| group commit to etcd | 55 | a request costs etcd far more than its keys, at 6,000 hosts |
| one way to start a child | 40 | the three differ where it matters: a guest outlives its agent, etcd must die with its parent, and a patch inherits a lock |
| one HTTP client for the CLI and webhooks | 20 | webhooks need plain HTTP, proxies and cancellation, and the CLI must refuse the first two |
| one etcd client | none | the store member needs calls that our subset of the gRPC API lacks, and declaring them is as long |
| the API's name `warm` for hybrid | 2 | the lab sends it, so that one runbook drives every release |
