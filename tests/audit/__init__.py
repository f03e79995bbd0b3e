"""An independent check of what the documents promise; see README.md."""
