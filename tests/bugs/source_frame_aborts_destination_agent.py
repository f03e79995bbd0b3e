"""One frame that is out of turn, from the source of a hybrid move, aborts the destination's agent.

The source sends a state that won't load, leaves the dirty sync unanswered, waits for the refusal, and sends `Again`.
Every other move to or from that host then pauses until its agent is back. It takes a host's key, or a source with a bug.

Breaks docs/internals/protocol.md ("A frame that is malformed, too large, unexpected or not authentic is counted, and
closes its channel") and promises.md, "Attacks" ("Each is refused and counted, while another migration carries on").

Cause: Destination::on_again (src/core/migration/destination_transfer.cc:30) turns it away only while
pulls_final_pages(), which is false again once the destination has refused or finished. `said_ready` is still set, and
a fetch is still open, so FERRY_CHECK(precopy_done()) fails at puller.cc:44.
"""

from fleet import *
from tests.integration.rigs.agents import Agents, Move, counter
from tests.integration.rigs.peers import Frame, Wiretap

REFUSED = 3


def check():
    bed = Agents(link_mbit=0)
    tap, started, sent = Wiretap(bed.a, bed.b), threading.Event(), threading.Event()

    def rule(lane, frame, onward):
        if frame.kind == "start":
            frame.message.start.state = b"\xff" * 16
            started.set()
        if frame.kind == "status" and frame.message.status.phase == REFUSED and not sent.is_set():
            lane.destination.send(Frame.of(frame.epoch, again={}))
            sent.set()
            return True
        return frame.kind == "pages" and started.is_set()

    tap.rule = rule
    move = Move(
        bed, bed.boot(16, pattern="idle"), bed.b, "HYBRID", source_address=tap.address
    ).begin()
    assert sent.wait(60), "the destination never refused"
    if status := within(3, bed.b.process.poll):
        last = json.loads(bed.b.log_path.read_text().splitlines()[-1])
        return f"one frame from its source ended the destination's agent with signal {-status}: {last['event']}, {last.get('condition')}"
    assert counter(bed.b, "bad_frames") == 1
    move.aborts()


main(check)
