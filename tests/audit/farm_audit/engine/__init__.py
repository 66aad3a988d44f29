"""An engine on the stdio protocol whose correct final state the audit knows."""
