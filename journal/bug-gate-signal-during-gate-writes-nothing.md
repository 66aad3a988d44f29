# A signal during the gate wrote no results

Found by an independent test of the gate. Once the campaign had ended, the first signal exited at once, although the gate runs after that.

While a gate runs, the first signal now ends only its wait, as `--timeout` does, in `run`, in a repeated gate and in `campaign export`. The analysis gets 2 s more, and a second signal exits at once. A signal
during the analysis after the gate, or in an export without one, still writes nothing new.

Test: `signal_during_the_gate_writes_the_results`.
