# B20: one HTTP request with no credentials aborted any controller or agent, or filled its memory

**Fixed.**

**Found by.** A check from outside, of version 0.2.

**How it showed.** A chunked request with a trailer of 70,000 bytes ended the process behind the API or a metrics port. A chunk whose first line never ended made it hold all that was sent: 507 MiB in the script.

**Cause.** We relied on Beast's limits, which cover neither a trailer nor a chunk's line. It throws on a field of 64 KiB, and nothing caught that.
By reading, its limit on the header also applies to each piece that it is given, so a header that comes a line at a time was unbounded too.

**Fix.** The connection drives the parser itself (`http_server.cc`). At most 32 KiB wait to be parsed, a header has 8 KiB however it arrives, and a whole request is bounded.
An exception from the parser or the handler is logged as `request_failed`, and ends only that connection.
The `http` fuzzer already used the real server, but its inputs had 256 bytes. It now repeats pieces up to 256 KiB, and can begin inside a header, a chunk's line or a trailer.

**Test.** `one_request_kills_any_controller_or_agent` and `endless_chunk_line_fills_memory` failed before the fix, and each passed 5 runs of 5 after it. `http_server_test.cc` adds the header in pieces and a handler that throws.

**Cost.** A request with a longer header, chunk line or trailer gets 400.

**Review.** A second reader went through the parser's loop, the limits, pipelining and exceptions, and found nothing.
