ferry_library(ferry_disks disk_files.cc pools.cc LINKS ferry_migration)

ferry_test(disks_test pools_test.cc LINKS ferry_disks)
