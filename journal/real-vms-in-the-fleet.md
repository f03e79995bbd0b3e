# Real VMs in the fleet, and in the lab

*2027-01-04* The options that lost were only argued.

## Which hosts can run a guest
Checking every waiting guest against every host at each plan would be millions of string comparisons. Hosts that report the same
hypervisor are one *kind*, a guest is checked once for each kind, and the planner sees only a short list of unfit kinds. A guest that can't
leave at all is unfit for every kind, so waves, dry runs and the failing of a job needed no second rule.

The planner's count of the room that larger guests need does not know about kinds. Instead a guest that can run anywhere avoids hosts that
waiting real VMs can use, if it has a choice. That is a preference, and not a guarantee: in a fleet with no room to spare, a job can still
end with a real VM that fits nowhere, and it then says why.

## The console
| option | why not |
| --- | --- |
| each report carries every console's tail | 40,000 guests' output, through the leader, for nobody |
| an order, answered by an outcome | outcomes are written to disk, and the leader's state machine would hold text |
| the CLI dials the host | operators would need hosts' addresses, and a second kind of credential |
| **a request and a reply on the agent's link, beside orders and reports** | chosen |

The controller replaces control characters, since a guest must not drive its operator's terminal. `--follow` polls. Offsets start afresh on a new
host, so it then finds its place by the last 512 bytes that it showed; output that repeats itself exactly can lose lines at that moment.

## Judging a guest that can't be replayed
Its client knows the last acknowledged value of every key, and a write also fetches the old value, so a wrong page is found before it is
covered. Each client is a process, because the lab's own threads share one interpreter lock, which would be measured as the guest's delay.

The first chaos run reported a wait of 20 s in a move that no fault had touched. The request had been sent during a fault in the guest's
*previous* move. `client_wait_ms` now leaves out a move if a wait that overlaps it also overlaps any fault of that guest's; the same
records then gave 0.7 s.
