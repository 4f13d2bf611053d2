# Usage: ruby sidekiq_application.rb PORT
# Starts a Sidekiq server, which loads this file too, and prints the results of its jobs as JSON.

require "json"
require "sidekiq"
require "sidekiq/api"
require "timeout"

QUEUE_NAMES = %w[orders payments emails]

class DoubleJob
  include Sidekiq::Worker
  sidekiq_options queue: QUEUE_NAMES.first

  def perform(number)
    Sidekiq.redis { |redis| redis.rpush("results", 2 * number) }
  end
end

class FailingJob
  include Sidekiq::Worker
  sidekiq_options queue: QUEUE_NAMES.last, retry: 0

  def perform
    raise "the job fails"
  end
end

def wait_until
  sleep 0.02 until yield
end

def run_jobs
  wait_until { Sidekiq::ProcessSet.new.size == 1 }
  27.times { |index| DoubleJob.set(queue: QUEUE_NAMES[index % 3]).perform_async(index) }
  DoubleJob.perform_bulk([[27], [28]])
  DoubleJob.perform_in(0.1, 29)
  FailingJob.perform_async
  results = Sidekiq.redis do |redis|
    wait_until { redis.llen("results") >= 30 && Sidekiq::DeadSet.new.size > 0 }
    redis.lrange("results", 0, -1).map(&:to_i).sort
  end
  statistics = Sidekiq::Stats.new
  {results: results, queued: statistics.enqueued, dead: statistics.dead_size}
end

if Sidekiq.server?
  Sidekiq.options[:poll_interval_average] = 0.1
else
  ENV["REDIS_URL"] = "redis://127.0.0.1:#{ARGV.first}"
  queue_flags = QUEUE_NAMES.flat_map { |name| ["--queue", name] }
  server_pid = spawn("sidekiq", "--require", File.expand_path(__FILE__), *queue_flags, out: :err)
  begin
    puts JSON.generate(Timeout.timeout(90) { run_jobs })
  ensure
    Process.kill("KILL", server_pid)
    Process.wait(server_pid)
  end
end
