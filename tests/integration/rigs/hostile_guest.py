#!/usr/bin/python3
"""Stands in for ferry-guest. A VM named after a trick plays it on its agent; others are honest."""

import os
import socket
import sys
import time

SHARED_FILES = [4, 5, 6]
STATUS = b"\x10\x01"  # a GuestStatus with an address


def garbage(agent):
    agent.send(b"\xff" * 1000)


def chatter(agent):
    while True:
        agent.send(STATUS)


def blocking_userfaultfd(agent):
    """Reading a few bytes from it takes for ever, though it polls as readable."""
    ours, theirs = socket.socketpair()
    theirs.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1 << 16)
    ours.send(b"x")
    socket.send_fds(agent, [STATUS], [*SHARED_FILES, theirs.fileno()])
    time.sleep(3600)


TRICKS = {trick.__name__: trick for trick in (garbage, chatter, blocking_userfaultfd)}

if __name__ == "__main__":
    trick = TRICKS.get(sys.argv[sys.argv.index("--vm") + 1])
    if not trick:
        os.execv(os.environ["HONEST_GUEST"], sys.argv)
    connection, _ = socket.socket(fileno=3).accept()
    connection.recv(100)
    try:
        trick(connection)
    finally:
        time.sleep(3600)
