"""Runs the unit tests of images on Debian 12's kernel. They need `./dev build`, and not only its programs.

This is the cause of moving_page_is_sent_as_zeros.py alone. It asks about thousands of pages in the time of one move.
"""

from emulated_host import *

TESTS = os.environ.get("MEMORY_TEST", "build/release/tests/memory_test")


def check():
    before = pages_moved()
    command = ["/ferry/memory_test", "--gtest_filter=*Image*IsNotZeros*:*Image*Hole*:*Truncated*"]
    done = subprocess.run(command, capture_output=True, text=True)
    print(done.stdout)
    assert pages_moved() > before + 1000, "the kernel moved too few pages"
    if done.returncode != 0:
        failed = sorted(set(re.findall(r"FAILED  \] (\S*\.\w+)", done.stdout)))
        return f"on Linux {os.uname().release}, these tests fail: {failed}"


def pages_moved():
    return int(re.search(r"pgmigrate_success (\d+)", Path("/proc/vmstat").read_text())[1])


main(check, programs=[TESTS])
