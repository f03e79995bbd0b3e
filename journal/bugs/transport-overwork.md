# transport-overwork: hosts with many moves and too little CPU made themselves slower still

**Partly fixed.**
