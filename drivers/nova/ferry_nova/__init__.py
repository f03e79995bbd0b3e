"""A driver that has Ferry carry Nova's live migrations. See docs/guides/nova.md."""
