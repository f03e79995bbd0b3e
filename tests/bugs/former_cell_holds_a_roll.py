"""What a cell last reported holds a roll for ever, once that cell has left the hosts file.

Scene: the patch command fails on the pilot's host in cell0, so a roll of that level in cell1 is held. The pilot's rack is then scrapped.
With `silent`, the pilot passes, and its host then falls silent. With `alone`, cell1 is the only cell that is left.

Breaks rolls.md, "The same patch in another roll".
"""

from fleet import credentials, main, shell_script, until, within
from promise_scenes import reload
from roll_scenes import FORM, RolledFleet


def check():
    shape = {"racks": 2 if FORM == "alone" else 3, "racks_per_cell": 1}
    if FORM != "silent":
        patch = "test $1 != r0h0 || exit 1; echo 'ferry: no reboot is pending'"
        shape["flags"] = {"patch-command": shell_script("fails", patch)}
    fleet = RolledFleet(**shape)
    fleet.start()
    pilot = fleet.outcome(fleet.roll(["r0h0"], soak_s=0), 60)
    assert pilot["state"] == ("completed" if FORM == "silent" else "halted"), pilot
    roll = fleet.roll(["r1h0"], not_before=4e9)
    fleet.hosts["r0h0"].crash()
    is_held = lambda: "same patch" in fleet.get(roll).get("held", "")
    until(is_held, "the hold", 30)

    fleet.hosts["r0h1"].power_off()
    lines = credentials.HOSTS_FILE.read_text().splitlines(keepends=True)
    credentials.HOSTS_FILE.write_text("".join(line for line in lines if "cell0" not in line))
    reload(fleet)
    cells = lambda: [cell["id"] for cell in fleet.get("status")["cells"]]
    until(lambda: "cell0" not in cells(), "cell0 to go", 40)
    if not within(20, lambda: not is_held()):
        return f"the fleet has only {cells()}, and the roll is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
