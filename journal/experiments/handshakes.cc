// What a mutual TLS handshake costs, in memory and with no network. For
// journal/control-plane-scale.md, given a folder made by `ferry init` with a host `h` and a
// controller `c`:
//
//   g++ -O2 -std=c++20 handshakes.cc -lssl -lcrypto && ./a.out FOLDER
#include <openssl/ssl.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <ctime>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int kRounds = 400;

struct Trial {
  const char* group;
  int threads = 1;
  bool own_library = false;
  bool resume = false;
};

long cpu_ns() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

SSL_CTX* make_context(const std::string& folder, const Trial& trial) {
  OSSL_LIB_CTX* library = trial.own_library ? OSSL_LIB_CTX_new() : nullptr;
  SSL_CTX* context = SSL_CTX_new_ex(library, nullptr, TLS_method());
  SSL_CTX_load_verify_file(context, (folder + "/ca.pem").c_str());
  SSL_CTX_use_certificate_chain_file(context, (folder + "/cert.pem").c_str());
  SSL_CTX_use_PrivateKey_file(context, (folder + "/key.pem").c_str(), SSL_FILETYPE_PEM);
  SSL_CTX_set1_groups_list(context, trial.group);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(context, trial.resume);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_session_id_context(context, reinterpret_cast<const unsigned char*>("f"), 1);
  return context;
}

// Returns the server's share of the time.
long shake_hands(const std::string& folder, const Trial& trial) {
  SSL_CTX* controller = make_context(folder + "/controllers/c", trial);
  SSL_CTX* host = make_context(folder + "/hosts/h", trial);
  SSL_SESSION* session = nullptr;
  long server_ns = 0;
  for (int round = 0; round < kRounds; ++round) {
    SSL* server = SSL_new(controller);
    SSL* client = SSL_new(host);
    BIO* ends[2];
    BIO_new_bio_pair(&ends[0], 0, &ends[1], 0);
    SSL_set_bio(server, ends[0], ends[0]);
    SSL_set_bio(client, ends[1], ends[1]);
    SSL_set_session(client, session);
    for (int flight = 0; flight < 2; ++flight) {
      SSL_connect(client);
      const long start = cpu_ns();
      SSL_accept(server);
      server_ns += cpu_ns() - start;
    }
    char byte;
    SSL_read(client, &byte, 1);  // takes the ticket
    if (!SSL_is_init_finished(server) || SSL_session_reused(server) != !!session) std::abort();
    if (trial.resume) session = SSL_get1_session(client);
    SSL_shutdown(client);
    SSL_free(server);
    SSL_free(client);
  }
  return server_ns;
}

}  // namespace

int main(int, char** arguments) {
  for (const Trial& trial : {Trial{"P-384"}, Trial{"X25519"}, Trial{"X25519", 1, false, true},
                             Trial{"X25519", 8}, Trial{"X25519", 8, true}}) {
    const auto start = std::chrono::steady_clock::now();
    std::atomic<long> server_ns = 0;
    std::vector<std::jthread> threads;
    for (int count = 0; count < trial.threads; ++count) {
      threads.emplace_back([&] { server_ns += shake_hands(arguments[1], trial); });
    }
    threads.clear();
    const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
    const int handshakes = kRounds * trial.threads;
    std::printf("%s, %d threads%s%s: %.2f ms at the server; %.0f a second, both ends\n",
                trial.group, trial.threads, trial.own_library ? ", a library each" : "",
                trial.resume ? ", resumed" : "", server_ns / 1e6 / handshakes,
                handshakes / took.count());
  }
}
