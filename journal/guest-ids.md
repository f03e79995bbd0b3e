# Ids for life, and which host is believed

*2027-01-04* The options that lost were only argued, but for the one marked as built first.

**The problem.** A guest was known by its name and generation, so an old record or outcome could be taken for a new guest of that name. Any
host was believed about any guest. And a new leader ran the patch command again while the old leader's run went on. A check from outside
showed all three.

## Ids
We could add an id beside the name and change every key on the hosts, or let the existing key become the id and carry the name beside
it. The second left the hosts' code alone, so no place could be missed. The API goes the other way: `id` is still the name, so that clients
keep working, and `uid` is new. A page never parts two guests of one name, since its cursor is a name.

## Which host is believed
A leader that has seen a guest knows all of its moves, so it refuses a claim from any host that is not an end of one. The hard case is a
new leader whose store may be old.

| | |
| --- | --- |
| believe nobody else until the recorded host answers | a running guest would be `presumed_lost` for as long as a dead host stayed silent |
| believe any host until the guest has been seen | built first. A liar had a running guest reported lost in about 1 seed of 40,000 |
| **believe only what was in a host's first report of the term** | after that report an honest host gains a guest only by a move that we know of |

A host that says that it runs a guest, and lists no move of it, can't be merely late. So such a claim from a first report is kept even when it
is refused, and the guest is not lost while it stands.

**What remains.** A host that knows a guest's id and lies in its first report is the same, to a new leader, as an honest host that an
old store has forgotten. It can have a lost guest shown as running on itself, or a move to itself shown as completed. Only a secret that
travels with each generation could tell the two apart. [A later entry](lying-hosts.md) limits what such a host can do.

## The patch command
| | |
| --- | --- |
| end the run with its controller | firmware may be left half written, and a frozen or cut-off controller ends nothing |
| never run it again for one boot | a leader that dies just before the run starts leaves the job waiting for a person |
| **a lock that the run inherits, and a key in the store** | the kernel knows when the run has ended, and the key tells the other controllers |

While the key's owner is away, only the run's time limit can prove that it has ended. So `timeout` enforces that limit, not the controller.
