# `farm up` did not renew an expired farm with a short validity

**Found:** by a review of the commands, and confirmed by an independent test of the operator's procedures.

**Cause:** The automatic renewal skips a validity of up to 60 days, because such certificates are always near their expiry.

**Fix:** `farm up` also renews the expired certificates of a farm on loopback.

**Cost:** None.

**Test:** `expired_farm_on_loopback_is_renewed_however_short_its_validity` in `syncsim-cli/tests/end_to_end/certificates.rs`.

**Tried:** Renewing in every command. Then `farm status` could never show the expiry.
