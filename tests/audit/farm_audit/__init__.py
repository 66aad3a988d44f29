"""A black-box audit of a farm, which uses only the documented commands and protocol."""
