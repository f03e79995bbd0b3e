"""A roll patches hosts outside its window, because its leader's clock was wrong at the election and has since been corrected.

The controller starts with a clock that is an hour ahead, as after a boot before NTP has answered. The clock is then stepped to the true time,
and `ferry status` shows it. A roll whose window opens in half an hour patches at once. With `behind` as an argument the clock began an hour behind, and
the roll goes on after its window's end. The error lasts for the whole term, and is also in every event's time.

Promise: "Before not_before it starts nothing", and it halts when "its window closes" (rolls.md:29).
Cause: the leader reads the date once (cell_leader.cc:87) and then counts on (model.h:237). settings.h:17 says that this is "only for showing times", but
guard.cc:128 and 314 judge the window by it.

With `restart` as an argument the controller is restarted after the correction.
"""

from fleet import *

ASKED, WRONG, SHIM = (sandbox.ROOT / name for name in ("asked", "clock-is-wrong", "clock.so"))
# Shifts the date for as long as a file exists, and leaves the monotonic clock alone.
SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && access("%s", F_OK) == 0) time->tv_sec += %d;
  return result;
}"""


def check():
    behind = "behind" in sys.argv
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", SHIM, "-xc", "-"],
        input=SOURCE % (WRONG, -3600 if behind else 3600),
        text=True,
        check=True,
    )
    WRONG.touch()
    fleet = Fleet(flags={"patch-command": shell_script("patch", f"echo $1 >>{ASKED}")})
    controller = fleet.controllers["c0"]
    plain = controller.command()
    controller.command = lambda: ["env", f"LD_PRELOAD={SHIM}", *plain]
    fleet.start()
    WRONG.unlink()
    until(lambda: abs(fleet.get("status")["time"] - time.time()) < 5, "the corrected clock")
    if "restart" in sys.argv:
        controller.restart()

    window = {"not_after": time.time() - 600} if behind else {"not_before": time.time() + 1800}
    job = fleet.post("jobs", kind="rolling", hosts=["all"], canary_hosts=0, **window)["id"]
    if within(15, ASKED.exists):
        time.sleep(3)
        when = (
            "10 minutes after its window closed" if behind else "30 minutes before its window opens"
        )
        return f"with every clock right, the roll patched {sorted(ASKED.read_text().split())} {when}, and is {fleet.get('jobs/' + job)['state']}"


main(check)
