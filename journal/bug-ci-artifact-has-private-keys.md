# The workflows of docs/guides/ci.md uploaded private keys

Found by a review of the documented promises. A local campaign that ends with `--timeout` keeps its farm, with the private keys of its
authority, in `OUT/farm/`. The commit workflow uploaded the whole output directory with `if: always()`, and so did the nightly one when it
ran without `--farm`. Anyone who can read the repository can download an artifact.

Both uploads now exclude `farm/`. The cost is that an artifact cannot resume an unfinished local campaign.

`artifacts_leave_out_the_private_keys_of_an_unfinished_campaign` interrupts a campaign, finds every file with a private key, and requires an
exclusion of it for each output directory of the page. The workflows themselves were not run on GitHub.
