#pragma once

namespace ferry {

// Asks the kernel to run the calling thread as soon as it wakes, even on a busy CPU, by giving it
// the shortest time slice. It gets no more CPU time for that, so no privilege is needed. Threads
// and processes that it starts don't inherit this, and a kernel before 6.12 ignores it.
void make_thread_prompt();

}  // namespace ferry
