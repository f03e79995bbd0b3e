"""Shows a test each call that a libvirtd gets."""

import contextlib
import os
import socket
import threading

_CALL, _EVENT, _CALL_WITH_FILES, _REPLY_WITH_FILES = 0, 2, 4, 5


def _in_background(task, *arguments):
    threading.Thread(target=task, args=arguments, daemon=True).start()


def _pass_files(source, sink, count):
    for _ in range(count):
        byte, files, _, _ = socket.recv_fds(source, 1, 1)
        socket.send_fds(sink, [byte], files)
        for each in files:
            os.close(each)


def relay(host, on_call):
    """Takes the place of that libvirtd's socket. Each call waits for on_call(the connection's earlier calls, the call)."""
    _relay(host, on_call, lambda message: None, lambda message: None)


def relay_messages(host, on_message, on_event=lambda message: None):
    """The same, but each call waits for on_message(its bytes), and each event for on_event()."""
    _relay(host, lambda earlier, call: None, on_message, on_event)


def _relay(host, on_call, on_message, on_event):
    path = host.run_dir / "libvirt/libvirt-sock"
    real, ours = path.with_name("real-sock"), path.with_name("relay-sock")
    os.link(path, real)
    listener = socket.create_server(str(ours), family=socket.AF_UNIX)
    ours.rename(path)

    def pass_on(source, sink):
        earlier = []
        with contextlib.suppress(OSError):
            while size := source.recv(4, socket.MSG_WAITALL):
                message = source.recv(int.from_bytes(size, "big") - 4, socket.MSG_WAITALL)
                call, kind = (int.from_bytes(message[at : at + 4], "big") for at in (8, 12))
                if kind in (_CALL, _CALL_WITH_FILES):
                    on_call(earlier, call)
                    on_message(message)
                    earlier.append(call)
                if kind == _EVENT:
                    on_event(message)
                sink.sendall(size + message)
                if kind in (_CALL_WITH_FILES, _REPLY_WITH_FILES):
                    _pass_files(source, sink, int.from_bytes(message[24:28], "big"))
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        with contextlib.suppress(ConnectionRefusedError), listener:  # libvirtd has ended
            while True:
                client, server = listener.accept()[0], socket.socket(socket.AF_UNIX)
                server.connect(str(real))
                _in_background(pass_on, client, server)
                _in_background(pass_on, server, client)

    _in_background(serve)
