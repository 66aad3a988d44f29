"""An engine whose backend orders all edits in one log. Clients show their pending edits on top."""
