"""Runs a function in its own user, mount, network and process namespaces.

Everything that the function makes (processes, links, rules, files under /run) belongs to those
namespaces, so the kernel removes it when their first process ends, however that comes about.

    caller -> keeper (outside the pid namespace) -> init (pid 1, reaps) -> worker (the function)
"""

import contextlib
import os
import pickle
import resource
import signal
import sys
import traceback
from pathlib import Path

from tests.lab import evidence, system
from tests.lab.errors import LabError

ROOT = Path("/run/lab")  # short, since the path of a Unix socket has room for 107 bytes
_PR_SET_PDEATHSIG = 1
_MS_REC_PRIVATE = 0x4000 | 0x40000

# Whether this process is in a sandbox whose session the scheduler puts before all others.
is_foremost = False


def run(function, *arguments, own_network=True, own_users=True, foremost=False):
    """Returns what the function returned, or raises what it raised, once all of it is gone.

    Only root can do without `own_users`, and then keeps its rights over the whole machine.
    Only root gets `foremost`: see _come_first().
    """
    kinds = system.CLONE_NEWNS | system.CLONE_NEWPID
    kinds |= own_network * system.CLONE_NEWNET | own_users * system.CLONE_NEWUSER
    reading, writing = os.pipe()
    keeper = _fork(lambda: _keep(lambda: function(*arguments), writing, kinds, foremost), writing)
    os.close(writing)
    try:
        with open(reading, "rb") as pipe:
            answer = pipe.read()
    except BaseException:
        os.kill(keeper, signal.SIGTERM)
        raise
    finally:
        os.waitpid(keeper, 0)
    if not answer:
        raise LabError("the lab's own process was killed")
    value, error = pickle.loads(answer)
    if error is not None:
        raise error
    return value


def _fork(body, answers):
    """Runs `body` in a child that dies with its parent, and sends back any exception."""
    _flush()
    child = os.fork()
    if child != 0:
        return child
    try:
        signal.signal(signal.SIGINT, lambda *_: None)  # the caller decides what Ctrl-C means
        system.syscall("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL)
        body()
    except BaseException as error:
        _answer(answers, None, _portable(error))
    finally:
        _flush()
        os._exit(0)


def _flush():
    sys.stdout.flush()
    sys.stderr.flush()


def _portable(error):
    if isinstance(error, LabError):
        return error
    story = "".join(traceback.format_exception(error))
    return AssertionError(story) if isinstance(error, AssertionError) else RuntimeError(story)


def _answer(answers, value, error):
    with open(answers, "wb", closefd=False) as pipe:
        pipe.write(pickle.dumps((value, error)))


def _come_first():
    """Linux shares the cores equally among sessions, and each agent and each guest has its own. On
    a full machine the function would get one share in thousands, and do everything minutes late."""
    global is_foremost
    os.setsid()
    with contextlib.suppress(OSError):
        Path("/proc/self/autogroup").write_text("-20")
        is_foremost = True


def _keep(function, answers, kinds, foremost):
    if foremost:
        _come_first()
    user, group = os.geteuid(), os.getegid()
    try:
        system.syscall("unshare", kinds)
    except LabError as error:
        raise LabError(f"the lab needs user namespaces, but {error}") from None
    if kinds & system.CLONE_NEWUSER:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    init = _fork(lambda: _be_init(function, answers), answers)
    signal.signal(signal.SIGTERM, lambda *_: os.kill(init, signal.SIGKILL))
    os.waitpid(init, 0)


def _work(function):
    try:
        return function()
    except BaseException:
        evidence.keep(ROOT)
        raise


def _be_init(function, answers):
    system.syscall("mount", None, b"/", None, _MS_REC_PRIVATE, None)
    system.mount("proc", "/proc")
    system.mount("tmpfs", "/run", "size=0")
    ROOT.mkdir()
    os.environ["FERRY_STORE_MEMORY"] = "/run"  # what a killed member leaves ends with the sandbox
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    worker = _fork(lambda: _answer(answers, _work(function), None), answers)
    while os.wait()[0] != worker:
        pass
