"""A black-box audit of RejoinDB's promises that shares no code with the product."""
