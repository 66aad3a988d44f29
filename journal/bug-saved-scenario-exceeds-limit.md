# The saved copy of a large scenario was refused

**Found by** a reading of the output's code, and reproduced. A scenario of 968,933 bytes was saved with its defaults as 1,187,959 bytes, and `replay --scenario out/scenario.toml`, the command for a harness error, exited with 2.

**Fix.** A scenario beside `campaign.json` or `summary.json` may have 16 MiB. Refusing the source instead would have stopped a campaign that ran before.

**Test.** `saved_scenario_replays_although_its_defaults_exceed_the_size_limit`. Its commands failed on the earlier program.
