# dashboard-tells-of-the-past: the dashboard showed old causes, 100% for a failed job, and obeyed a tremor

**Fixed.** Found by a model that used the dashboard under faults.

| what it showed | fix |
| --- | --- |
| "Hosts are slow" and "Guests are lost" told of their first subject, which might be long mended | A concern's detail may have a date, and the latest is kept |
| A move to a mended host did not clear its concern | Only readings of half a second counted. A whole move's mean rate now clears a host too. A host that was slow to send needs a move from it |
| An ended job did not mark a guest that was lost later | A lost guest names the jobs that moved it. The job's own figures stay as they ended |
| A job that lost two guests of three showed 100% | `bytes_lost`. Adding it to `bytes_total` would have spoiled the time left |
| A pre-copy had every page missing, and was called `preparing` | `copy_began_at` splits the timeline. A new state would have broken clients that wait for `preparing` |
| One pixel of movement armed a button that had come under the pointer | The pointer must cross the button's edge |
| A dry run of a move to a cordoned host blamed room | It names the host's state, as the job does |
| A viewer's malformed dry run asked for another role | It gets 400 |
| With no leader, "0 of 0" guests ran; a single move had "0 of 0" hosts; a phone hid two pages | Each is mended in the page |

**Test.** `web/test/pages.test.ts` and `clicks.test.ts`, `status/restores_test.cc`, `jobs/prospects_test.cc` and `jobs/reopened_test.cc`.
