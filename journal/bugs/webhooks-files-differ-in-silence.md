# webhooks-files-differ-in-silence: one controller's narrower filter dropped a page for all

**Fixed.** Found by an independent check of the clients and connectors, by a model.

**How it showed.** The first controller had an older file of webhooks. The pager never heard of a lost guest, and no concern said why.

**Cause.** The controllers share one cursor for each webhook, but each went by its own filter, and they did not compare these files.

**Fix.** Each heartbeat carries its controller's filters, and whoever posts sends what any live controller's file asks for. Files that differ are a concern.

**Test.** `webhook_files_differ_in_silence` in tests/bugs.

**Cost.** A filter is narrowed only once every live controller has the new file.
