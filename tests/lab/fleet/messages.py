"""Ferry's wire messages, for whatever plays a host or a controller from Python."""

import functools
import subprocess

from tests.lab import system


@functools.cache
def _message_classes():
    # Imported late, because most scenarios need no messages.
    from google.protobuf import descriptor_pb2, message_factory

    command = ["protoc", "-Isrc", "--include_imports", "--descriptor_set_out=/dev/stdout"]
    files = ["wire/lane.proto", "wire/link.proto", "wire/control.proto", "wire/guest.proto"]
    described = subprocess.check_output(command + files, cwd=system.REPOSITORY)
    return message_factory.GetMessages(descriptor_pb2.FileDescriptorSet.FromString(described).file)


def message(name, **fields):
    return _message_classes()[f"ferry.wire.{name}"](**fields)
