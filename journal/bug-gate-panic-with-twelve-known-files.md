# The analysis panicked if 12 known files looked alike

Found by an independent test of the gate. The files filled the 12 samples of their shape, so the problem had seeds but no seed as its example.

Saved failures no longer count against that limit. There is no cost. Test: `many_files_of_one_shape_leave_a_seed_as_the_example`.
