# suite-night-counts-a-vcpu-that-runs: a browser test waited for two blocked vCPUs, and only one had reason to block

**Fixed.** Found by one run of `web/test/night.test.ts`, at a load average of 200.

**Cause.** The test was wrong, and the dashboard right. Each vCPU of a model guest keeps to its own half of the memory, and bulk transfer goes upwards.
The test cuts the rack once the job shows 10%, but under that load the cut came 15 s into the move. 65% had arrived, with all of the first vCPU's half, so that vCPU ran on.

**Fix.** The test reads the move's page map, and demands one blocked vCPU for each half that lacks a page.

**Test.** That file.
